/** Keeps a damaged lane file from harming other lanes. See journal/truncated-lane-files.md. */
@NullMarked
package dev.novara.sequencer.lanefile;

import org.jspecify.annotations.NullMarked;
