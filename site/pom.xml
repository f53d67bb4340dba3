<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.edgetopk</groupId>
    <artifactId>edgetopk-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>edgetopk-site</artifactId>
  <description>The site agent</description>

  <dependencies>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-records</artifactId>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgetopk</groupId>
      <artifactId>edgetopk-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-testCompile</id>
            <configuration>
              <!-- The tests use the simulator's disk. A dependency on that module would be a cycle. -->
              <compileSourceRoots>
                <root>${project.basedir}/src/test/java</root>
                <root>${project.basedir}/../simulator/src/main/java/io/edgetopk/simulator/disk</root>
              </compileSourceRoots>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
