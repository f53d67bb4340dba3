// Prints a ranking from the first coordinator that answers.
//
// Usage: go run print_ranking.go RANKING COORDINATOR_URL...
// For HTTPS, set SSL_CERT_FILE=ca.crt and EDGETOPK_TOKEN.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"time"
)

type answer struct {
	Version int64
	Status  string
	Scope   string
	Ranking []struct {
		Rank int
		Key  string
		// Totals of bytes exceed 2^53, so float64 would round them.
		CountMin int64 `json:"count_min"`
		CountMax int64 `json:"count_max"`
	}
}

func fetchAnswer(url string) (*answer, error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if token := os.Getenv("EDGETOPK_TOKEN"); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Client{Timeout: 3 * time.Second}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s: %s: %s", url, response.Status, body)
	}
	var result answer
	return &result, json.NewDecoder(response.Body).Decode(&result)
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: print_ranking RANKING COORDINATOR_URL...")
	}
	for _, baseURL := range os.Args[2:] {
		result, err := fetchAnswer(baseURL + "/v1/rankings/" + os.Args[1] + "/current")
		if err != nil {
			log.Print(err)
			continue
		}
		fmt.Printf("version %d, %s, scope %s\n", result.Version, result.Status, result.Scope)
		for _, entry := range result.Ranking {
			fmt.Printf("%d %q %d..%d\n", entry.Rank, entry.Key, entry.CountMin, entry.CountMax)
		}
		return
	}
	os.Exit(1)
}
