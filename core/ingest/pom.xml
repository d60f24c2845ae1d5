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

  <artifactId>trixel-ingest</artifactId>
  <description>The loop of an ingest: cut, replicate, commit. A node runs it for the cells that a client streams.</description>

  <dependencies>
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-protocol</artifactId>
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
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-fixtures</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
