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

  <artifactId>trixel-synthetic</artifactId>
  <description>Synthetic grids and swaths, for the training run, the demo and the benchmarks.</description>

  <dependencies>
    <dependency>
      <groupId>org.trixel</groupId>
      <artifactId>trixel-model</artifactId>
    </dependency>
  </dependencies>
</project>
