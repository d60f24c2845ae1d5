<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.trixel</groupId>
    <artifactId>trixel</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>trixel-node</artifactId>
  <description>The server: replicates ingests, runs jobs and repairs itself.</description>

  <dependencies>
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-catalog</artifactId>
    </dependency>
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-compute</artifactId>
    </dependency>
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-disk</artifactId>
    </dependency>
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-ingest</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>jul-to-slf4j</artifactId>
    </dependency>
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-fixtures</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-testing</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-catalog-fixtures</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>${test.forks}</forkCount>
          <!-- Less than the largest array, so that a test can ask for more than the heap has. -->
          <argLine>@{coverage.agent} -Xmx4g --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow --add-exports=java.base/jdk.internal.module=ALL-UNNAMED</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
