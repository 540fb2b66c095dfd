<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.novara</groupId>
    <artifactId>novara-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>novara-simulator</artifactId>

  <!-- The archive has the provided jars in lib, and the others in a directory that no server loads. -->
  <dependencies>
    <dependency>
      <groupId>dev.novara</groupId>
      <artifactId>novara-client</artifactId>
      <version>${project.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>dev.novara</groupId>
      <artifactId>novara-cluster</artifactId>
      <version>${project.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>dev.novara</groupId>
      <artifactId>novara-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.novara</groupId>
      <artifactId>novara-protocol</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
