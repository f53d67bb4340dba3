package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.List;
import java.util.Map;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.junit.jupiter.api.Test;

/** This module's class path lacks the libraries of Kafka's broker, as the released jar does. */
class KafkaConnectionTest {
    private static final String ALLOWED_URLS = "org.apache.kafka.sasl.oauthbearer.allowed.urls";

    @Test
    void configuresAnOAuthLoginWithoutFurtherLibraries() {
        String url = "http://127.0.0.1:1/token"; // Only a login would request it.
        var settings = new KafkaSettings(
                "127.0.0.1:1",
                "access",
                Map.of(
                        "sasl.oauthbearer.token.endpoint.url",
                        url,
                        "sasl.oauthbearer.client.credentials.client.id",
                        "ship",
                        "sasl.oauthbearer.client.credentials.client.secret",
                        "example"));
        var config = new AdminClientConfig(KafkaConnection.createProperties(settings, Map.of()));
        var entry = new AppConfigurationEntry(
                OAuthBearerLoginModule.class.getName(),
                AppConfigurationEntry.LoginModuleControlFlag.REQUIRED,
                Map.of());
        var handler = new OAuthBearerLoginCallbackHandler();
        System.setProperty(ALLOWED_URLS, url);
        try {
            assertThatNoException().isThrownBy(() -> handler.configure(config.values(), "OAUTHBEARER", List.of(entry)));
        } finally {
            System.clearProperty(ALLOWED_URLS);
            handler.close();
        }
    }
}
