<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.edgetopk</groupId>
    <artifactId>edgetopk-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>edgetopk-cli</artifactId>
  <description>Commands, local cluster launcher and the runnable jar</description>

  <dependencies>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-site</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-coordinator</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-workload</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
