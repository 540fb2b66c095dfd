<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.novara</groupId>
    <artifactId>novara-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>novara-audit</artifactId>

  <!-- ArchitectureTest keeps the checks away from the product's book, storage and consensus. -->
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
  </dependencies>

  <build>
    <finalName>novara-audit</finalName>
  </build>
</project>
