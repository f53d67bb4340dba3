<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.edgetopk</groupId>
    <artifactId>edgetopk-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>edgetopk-client</artifactId>
  <description>Java producer and reader, and the log shipper</description>

  <dependencies>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-records</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-api</artifactId>
    </dependency>
    <!-- Only the shipper needs Kafka's client and the decompressors. -->
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-compress</artifactId>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>org.tukaani</groupId>
      <artifactId>xz</artifactId>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
