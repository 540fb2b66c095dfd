package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.getValue;
import static dev.novara.gateway.InProcessFirm.INSTRUMENT;

import dev.novara.gateway.store.Json;
import dev.novara.gateway.store.Key;
import dev.novara.gateway.store.Table;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Message;

/**
 * The reports in a store of version 4, whose last one has the number 6. It omits session messages.
 */
final class UpgradedReportsTest {
  @TempDir private Path directory;
  private final Map<Key, byte[]> values = new HashMap<>();
  private InProcessFirm subject;

  private void writeOldStore(int nextNumber) throws Exception {
    putMessage(Table.SENT_MESSAGE, 2, "35=8 34=2 17=first");
    putMessage(Table.SENT_MESSAGE, 3, "35=8 34=3 17=0");
    putMessage(Table.SENT_MESSAGE, 4, "35=3 34=4 45=2");
    putMessage(Table.SENT_MESSAGE, 6, "35=8 34=6 17=last");
    putMessage(Table.SENT_MESSAGE, nextNumber, "35=8 17=before-a-reset");
    putMessage(Table.UNSENT_MESSAGE, 0, "35=8 17=unsent");
    var counters =
        Map.of("next_sender_number", nextNumber, "next_target_number", 4, "end_unsent_index", 1);
    counters.forEach(
        (name, value) -> values.put(new Key(Table.COUNTER, name), Json.encodeValue(value)));
    subject = new InProcessFirm(directory, INSTRUMENT, values);
    restartFirm();
  }

  @AfterEach
  void closeFirm() throws Exception {
    subject.close();
  }

  @Test
  void theSentReportsFollowEveryResetUntilTheyAreConfirmed() throws Exception {
    writeOldStore(7);
    subject.logOn("34=1 141=Y", "35=A", "17=first 97=Y", "17=last 34=3 97=Y", "17=unsent 97=");
    restartFirm();
    subject.logOn("34=1 141=Y", "35=A", "17=first 97=Y", "17=last 97=Y", "17=unsent 97=Y");
  }

  @Test
  void aSessionWithoutAResetConfirmsThem() throws Exception {
    writeOldStore(7);
    subject.logOn("34=4", "35=A 34=7", "17=unsent 97=");
    List<Message> request = subject.advanceClock(30_000, "35=1");
    subject.receive("35=0 34=5 112=" + getValue(request.getFirst(), 112));
    restartFirm();
    subject.logOn("34=1 141=Y", "35=A");
  }

  @Test
  void aResetRepeatsTheReportsThatPrecedeAnUnreceivedHeartbeat() throws Exception {
    writeOldStore(8);
    subject.logOn("34=1 141=Y", "35=A", "17=first 97=Y", "17=last 97=Y", "17=unsent 97=");
  }

  private void putMessage(Table table, long key, String fields) {
    values.put(new Key(table, key), Json.encodeValue(FixMessages.createMessage(fields).toString()));
  }

  private void restartFirm() throws Exception {
    subject.close();
    subject = new InProcessFirm(directory, INSTRUMENT);
  }
}
