<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.novara.peers</groupId>
    <artifactId>parent</artifactId>
    <version>1</version>
  </parent>
  <artifactId>exchange-core-harness</artifactId>

  <dependencies>
    <dependency>
      <groupId>dev.novara.peers</groupId>
      <artifactId>common</artifactId>
      <version>1</version>
    </dependency>
    <dependency>
      <groupId>exchange.core2</groupId>
      <artifactId>exchange-core</artifactId>
      <version>0.5.3</version>
    </dependency>
  </dependencies>
</project>
