<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.edgetopk</groupId>
    <artifactId>edgetopk-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>edgetopk-simulator</artifactId>
  <description>Deterministic cluster on a simulated clock, network and disk</description>

  <dependencies>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-site</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-workload</artifactId>
    </dependency>
  </dependencies>
</project>
