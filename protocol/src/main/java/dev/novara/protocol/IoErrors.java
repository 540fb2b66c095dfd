package dev.novara.protocol;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;

/** Converts I/O exceptions to messages for users. */
public final class IoErrors {
  private IoErrors() {}

  /** Returns an exception with the message "{@code context}: cause". */
  public static NovaraException createException(String context, IOException cause) {
    return new NovaraException(formatMessage(context, cause), cause);
  }

  /** Returns "{@code context}: cause", without the path of the cause if the context ends in it. */
  public static String formatMessage(String context, IOException cause) {
    String description = describeCause(cause);
    String path = description.split(": ", 2)[0];
    return (" " + context).endsWith(" " + path)
        ? context + description.substring(path.length())
        : context + ": " + description;
  }

  /** For these four causes, the JDK's message is only the path. */
  private static String describeCause(IOException cause) {
    return switch (cause) {
      case NoSuchFileException _ -> cause.getMessage() + ": no such file or directory";
      case AccessDeniedException _ -> cause.getMessage() + ": permission denied";
      case FileAlreadyExistsException _ -> cause.getMessage() + ": file exists";
      case NotDirectoryException _ -> cause.getMessage() + ": not a directory";
      default -> cause.getMessage() == null ? cause.toString() : cause.getMessage();
    };
  }
}
