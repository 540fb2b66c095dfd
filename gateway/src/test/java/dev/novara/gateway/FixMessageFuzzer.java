package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.createMessage;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.RequestType;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.CommandParser;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.orders.Rejection;
import dev.novara.gateway.orders.Reports;
import dev.novara.gateway.session.SessionStore;
import dev.novara.gateway.transport.Logon;
import dev.novara.gateway.transport.MessageReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.UnsupportedMessageType;

/**
 * Input is refused, or gives a command that is in range and whose rejection can be stored. It is
 * tried as a whole message, and as a body in a valid frame.
 */
public final class FixMessageFuzzer {
  private static final Instrument INSTRUMENT =
      new Instrument("NOVARA", "EUR", new BigDecimal("0.25"));

  private FixMessageFuzzer() {}

  public static List<byte[]> createSeeds() {
    return Stream.of(
            "35=A 98=0 108=30 554=x 7001=Y",
            "35=D 11=a 54=1 44=100.0 38=5 59=1 18=6 1=x",
            "35=G 11=b 41=a 54=2 44=9 38=2147483647",
            "35=F 11=c 41=b 54=2",
            "35=H 11=c 54=2",
            "35=q 11=d 530=7")
        .map(fields -> createMessage(fields + " 49=FIRM1 34=1").toString())
        .flatMap(text -> Stream.of(text, text.substring(text.indexOf("35="), text.length() - 7)))
        .map(text -> text.getBytes(ISO_8859_1))
        .toList();
  }

  public static void fuzzerTestOneInput(byte[] input) {
    checkMessage(input);
    String text = "8=FIX.4.4\u00019=" + input.length + "\u0001" + new String(input, ISO_8859_1);
    checkMessage((text + "10=%03d\u0001".formatted(text.chars().sum() % 256)).getBytes(ISO_8859_1));
  }

  private static void checkMessage(byte[] bytes) {
    Command command;
    try {
      Message message = MessageReader.readMessage(new ByteArrayInputStream(bytes));
      if (message == null) {
        return;
      }
      if (FixMessages.getType(message).equals("A")) {
        assertThat(Logon.parse(message, 0).firm()).isNotNegative();
        return;
      }
      if (!FixMessages.getValue(message, 8).equals("FIX.4.4")) {
        // The session logs out for it.
        return;
      }
      FixMessages.DICTIONARY.validate(message);
      command = CommandParser.parse(message, INSTRUMENT, false, false);
    } catch (IOException
        | FieldException
        | FieldNotFound
        | IncorrectDataFormat
        | IncorrectTagValue
        | UnsupportedMessageType refusal) {
      return;
    }
    if (command.rejection() == null && command.kind() == Command.Kind.NEW) {
      assertThat(command.quantity()).isPositive();
      assertThat(command.price() > 0).isEqualTo(command.type() != RequestType.MARKET);
    }
    var reports = new Reports(_ -> INSTRUMENT, () -> 0, 1);
    var stamp = reports.createStamp("0");
    for (Message report :
        List.of(
            reports.createOrderReject(command, null, Rejection.BUSY, stamp),
            reports.createCancelReject(command, null, Rejection.BUSY, stamp),
            reports.createMassCancelReject(command, Rejection.BUSY, stamp))) {
      assertThat(SessionStore.parseStoredReport(report.toString())).hasToString(report.toString());
    }
  }
}
