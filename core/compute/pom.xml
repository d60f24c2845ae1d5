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

  <artifactId>trixel-compute</artifactId>
  <description>Scans, matches and exact aggregates over the cells of one tile.</description>

  <properties>
    <trixel.vectors>either</trixel.vectors>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-job</artifactId>
    </dependency>
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-piece</artifactId>
    </dependency>
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-testing</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>${test.forks}</forkCount>
          <!-- So that small jobs meet the fast paths as well as the plain ones. -->
          <systemPropertyVariables>
            <trixel.vectors>${trixel.vectors}</trixel.vectors>
            <trixel.differences>true</trixel.differences>
            <trixel.cellsBeforeCompiling>2000</trixel.cellsBeforeCompiling>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
