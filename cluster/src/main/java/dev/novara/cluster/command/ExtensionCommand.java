package dev.novara.cluster.command;

import java.util.concurrent.Callable;

/**
 * A command of a module that servers do not load. The entry point finds it through {@link
 * java.util.ServiceLoader}, when {@code bin/novara} has put that module on the class path.
 */
public interface ExtensionCommand extends Callable<Integer> {}
