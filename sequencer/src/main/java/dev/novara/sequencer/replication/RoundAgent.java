package dev.novara.sequencer.replication;

import dev.novara.book.OrderBook;
import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.StepBatch;
import dev.novara.sequencer.control.InitialLimits;
import dev.novara.sequencer.control.PriceBandMover;
import dev.novara.sequencer.control.VenueStepSink;
import dev.novara.sequencer.replication.BookUpdateQueue.Update;
import dev.novara.sequencer.replication.PipelineQueues.Word;
import dev.novara.sequencer.round.RoundEngine;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.concurrent.Agent;

/** The only user of the book. It runs the rounds while active, and otherwise applies the log. */
public final class RoundAgent implements Agent {

  public static final String ROLE_NAME = "round";

  private final OrderBook book;
  private final RoundEngine engine;
  private final PipelineQueues queues;

  private final InitialLimits initialLimits;
  private final PriceBandMover bandMover;
  private final AtomicBoolean hasStopProgress = new AtomicBoolean();

  /** Is 0 on a standby. */
  private int epoch;

  private boolean isStopping;

  public RoundAgent(
      OrderBook book,
      RoundEngine engine,
      PipelineQueues queues,
      InitialLimits initialLimits,
      PriceBandMover bandMover) {
    this.initialLimits = initialLimits;
    this.bandMover = bandMover;
    this.book = book;
    this.engine = engine;
    this.queues = queues;
  }

  /** Returns how many duty cycles have started. Any thread may call it. */
  public long getCycleCount() {
    return queues.getWord(Word.ROUND_CYCLE_COUNT);
  }

  @Override
  public int doWork() {
    queues.incrementWord(Word.ROUND_CYCLE_COUNT);
    if (epoch == 0) {
      return applyUpdate();
    }
    if (!engine.isActive()) {
      queues.setWord(Word.ACTIVE_EPOCH, 0);
      queues.setWord(Word.APPLIED_STEP, book.getLastStep());
      queues.setWord(Word.STOPPED_EPOCH, epoch);
      epoch = 0;
      return 1;
    }
    if (queues.getWord(Word.STOP_REQUEST_EPOCH) == epoch && !isStopping) {
      isStopping = true;
      engine.deactivate();
    }
    // All other steps of the venue wait for the limits, and so for the end of that registration.
    if (book.getLastStep() == 0) {
      initialLimits.requestVersionStart();
    } else if (engine.getDisconnectedFirm() < 0) {
      initialLimits.requestMissingLimit(epoch);
    }
    bandMover.sampleBook(book);
    int workCount = engine.doWork();
    if (isStopping && workCount > 0) {
      hasStopProgress.setRelease(true);
    }
    return workCount;
  }

  /**
   * Returns whether a long order that delays the engine's stop has advanced since the last call.
   * Any thread may call it.
   */
  public boolean consumeStopProgress() {
    return hasStopProgress.getAndSet(false);
  }

  /** Returns whether the engine serves an epoch. Any thread may call it. */
  public boolean isActive() {
    return queues.getWord(Word.ACTIVE_EPOCH) != 0;
  }

  private int applyUpdate() {
    Update update = queues.getBookUpdates().peekUpdate();
    if (update == null) {
      return 0;
    }
    if (update.snapshot != null) {
      loadSnapshot(update.snapshot);
      engine.recordLastStep(0);
    } else if (update.steps.getCount() > 0) {
      book.applyAll(update.steps);
      int lastIndex = update.steps.getCount() - 1;
      engine.recordLastStep(update.steps.getWords()[lastIndex * StepBatch.WORDS_PER_STEP]);
    }
    checkLastStep(update.lastStep);
    if (update.startedEpoch != 0) {
      activateEngine(update.startedEpoch);
    }
    queues.setWord(Word.APPLIED_STEP, book.getLastStep());
    queues.getBookUpdates().releaseUpdate();
    return 1;
  }

  private void loadSnapshot(BookSnapshot snapshot) {
    queues.setWord(Word.LOADING_SNAPSHOT, 1);
    if (snapshot.chunks().isEmpty()) {
      book.reset();
    } else {
      try (InputStream content = snapshot.openContent()) {
        book.readSnapshot(content);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    queues.setWord(Word.APPLIED_STEP, book.getLastStep());
    queues.incrementWord(Word.LOADED_SNAPSHOT_COUNT);
    queues.setWord(Word.LOADING_SNAPSHOT, 0);
  }

  private void activateEngine(int startedEpoch) {
    epoch = startedEpoch;
    isStopping = false;
    if (engine.activate(epoch)) {
      completeDisconnect();
      queues.setWord(Word.ACTIVE_EPOCH, epoch);
    }
  }

  /** Ends the registration whose cancel was the last step of the previous epoch. */
  private void completeDisconnect() {
    int firm = engine.getDisconnectedFirm();
    if (firm >= 0) {
      VenueStepSink sink = engine::requestVenueStep;
      sink.requestControl(ControlStep.create(ControlKind.SET_CANCEL_ON_DISCONNECT, firm));
    }
  }

  private void checkLastStep(long expectedStep) {
    if (book.getLastStep() != expectedStep) {
      throw new IllegalStateException(
          "the book is at step " + book.getLastStep() + ", expected step " + expectedStep);
    }
  }

  @Override
  public String roleName() {
    return ROLE_NAME;
  }
}
