<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.novara.peers</groupId>
    <artifactId>parent</artifactId>
    <version>1</version>
  </parent>
  <artifactId>aeron-harness</artifactId>

  <dependencies>
    <dependency>
      <groupId>dev.novara.peers</groupId>
      <artifactId>common</artifactId>
      <version>1</version>
    </dependency>
    <dependency>
      <groupId>io.aeron</groupId>
      <artifactId>aeron-all</artifactId>
      <version>1.49.3</version>
    </dependency>
  </dependencies>
</project>
