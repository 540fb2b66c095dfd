package dev.novara.gateway.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.EventKind;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.gateway.InProcessFirm;
import dev.novara.gateway.orders.CancelCause;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.Order;
import dev.novara.protocol.ControlKind;
import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The values that release 0.6.0 stores in the log and the cache. Every later build must read them.
 * That release fails on an unknown field or constant, so none may be written under protocol version
 * 1. It ignores unknown counters and tables.
 */
final class StoredFormatTest {
  private static final String ORDER =
      """
      {"orderId":1,"bookOrderId":2,"clOrdId":"é","account":"a","side":"1","type":"IOC",\
      "timeInForce":"0","price":3,"quantity":4,"filledQuantity":5,"filledNotional":6,\
      "isAccepted":true,"isRejected":true,"isCanceled":true,"isExpired":true,"hasAliases":true,\
      "isReducedByLaneClient":true,"isGoodTillCancel":true,"hasDayFlag":true,"isWithdrawn":true,\
      "isReduced":true}""";
  private static final String REJECTION =
      """
      {"text":"t","orderReason":1,"cancelReason":2}""";
  private static final String COMMAND =
      """
      {"kind":"REPLACE","clOrdId":"b","origClOrdId":"a","account":"c","symbol":"S","side":"2",\
      "type":"LIMIT","timeInForce":"\\u0000","price":1,"quantity":2,"preventsSelfTrade":true,\
      "massCancelType":"7","statusRequestId":null,"isPossibleResend":true,"rejection":%s}"""
          .formatted(REJECTION);
  private static final String RESULT =
      """
      {"id":1,"type":"CANCEL","flags":2,"targetId":3,"price":4,"quantity":5,"code":6,"detail":7}""";
  private static final String EVENT =
      """
      {"kind":"MAKER_FILL","recordIndex":1,"bookOrderId":2,"side":"BUY","price":3,"quantity":4}""";

  static Stream<Arguments> listStoredValues() {
    return Stream.of(
        Arguments.of("orders.Order", ORDER),
        Arguments.of("orders.Rejection", REJECTION),
        Arguments.of("orders.Command", COMMAND),
        Arguments.of("orders.FinalStep$Result", RESULT),
        Arguments.of("orders.FinalStep$Event", EVENT),
        Arguments.of(
            "orders.LaneRequest",
            """
            {"command":%s,"firm":1,"id":2,"orderId":3,"type":"REDUCE","bookOrderId":4,\
            "previousBookOrderId":5,"price":6,"quantity":7,"isLast":false}"""
                .formatted(COMMAND)),
        Arguments.of(
            "orders.OrderTable$RetiredId",
            """
            {"index":1,"order":%s,"orderId":2,"isRejected":true}"""
                .formatted(ORDER)),
        Arguments.of(
            "orders.ProvisionalNotices$Notice",
            """
            {"index":1,"name":{"epoch":2,"step":3},"message":"8=FIX.4.4\\u0001"}"""),
        Arguments.of(
            "orders.TickSizes$StoredSizes",
            """
            {"currentSize":"0.01","earlierSizesByEndId":{"7":"1"}}"""),
        Arguments.of(
            "orders.FinalStep",
            """
            {"firm":1,"epoch":2,"step":3,"timeMicros":4,"events":[%s],"cancelCause":"MASS_CANCEL",\
            "isOrderResting":true,"disconnectTimeoutNanos":5,"control":"HALT","isFixRequest":true,\
            "result":%s}"""
                .formatted(EVENT, RESULT)),
        Arguments.of(
            "cache.FirmCache$Summary",
            """
            {"commitCount":1,"partialRecordCount":2,"firstStepIndex":3,"endStepIndex":4,\
            "lastRequestId":5,"foreignOrderStep":6,"disconnectTimeoutNanos":7,\
            "isRegistrationEnding":true,"isBoundForFix":true,"hasOtherSender":true}"""));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listStoredValues")
  void aStoredValueKeepsItsBytesAndHasEveryField(String className, String text) throws Exception {
    Class<?> type = Class.forName("dev.novara.gateway." + className);
    Object value = Json.decodeValue(text.getBytes(UTF_8), type);
    assertThat(new String(Json.encodeValue(value), UTF_8)).isEqualTo(text);
    assertThat(type.getDeclaredFields())
        .filteredOn(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
        .allSatisfy(field -> assertThat(text).contains('"' + field.getName() + "\":"));
  }

  @Test
  void numbersTextsAndDefaultsKeepTheirBytes() throws Exception {
    assertThat(Json.encodeValue(-12L)).asString(UTF_8).isEqualTo("-12");
    assertThat(Json.encodeValue("35=8\u0001")).asString(UTF_8).isEqualTo("\"35=8\\u0001\"");
    assertThat(Json.encodeValue(new Order())).asString(UTF_8).isEqualTo("{}");
  }

  @Test
  void storedConstantsKeepTheirNames() {
    assertConstants(
        Command.Kind.values(),
        "NEW CANCEL REPLACE MASS_CANCEL DISCONNECT_CANCEL EXPIRY DAY_FLAG STATUS");
    assertConstants(
        RequestType.values(),
        "LIMIT IOC MARKET FOK POST_ONLY CANCEL REDUCE REPLACE MASS_CANCEL INVALID");
    assertConstants(EventKind.values(), "MAKER_FILL TAKER_FILL CANCEL COMPLETE");
    assertConstants(Side.values(), "BUY SELL");
    assertConstants(
        CancelCause.values(),
        """
        UNFILLED_REMAINDER SELF_TRADE_PREVENTION MASS_CANCEL CANCEL_ON_DISCONNECT FIRM_SUSPENDED \
        CANCELED_BY_OPERATOR CANCELED_BY_LANE_CLIENT END_OF_DAY INCOMPLETE_REPLACEMENT""");
    assertConstants(
        ControlKind.values(),
        """
        HALT RESUME ADD_FIRM SUSPEND_FIRM RESUME_FIRM CANCEL_ALL RESET_IDS SET_FIRM_LIMIT \
        SET_VENUE_LIMIT SET_CANCEL_ON_DISCONNECT REVOKE_FIRM_KEY REVOKE_LANE_KEY CLOSE \
        SET_PRICE_BAND MOVE_PRICE_BAND GRANT_LANE END_LANE_GRANT NO_OP START_VERSION""");
  }

  @Test
  void tablesKeepTheirCodes() {
    assertThat(Arrays.stream(Table.values()).map(table -> table + "=" + table.getCode()))
        .contains(
            """
            COUNTER=3 SENT_MESSAGE=4 UNSENT_MESSAGE=5 OPEN_ORDER=6 PENDING_REQUEST=7 HISTORY=8 \
            HISTORY_RING=9 PROVISIONAL_NOTICE=10 TICK_SIZE=11 RETAINED_MESSAGE=13 \
            FIRM_TICK_SIZES=14 FOREIGN_ORDER=17 IMPORTED_STEP=18"""
                .split(" "));
  }

  @Test
  void countersKeepTheirNames(@TempDir Path directory) throws Exception {
    String names =
        """
        applied_part_count applied_step cancel_on_disconnect end_unsent_index first_stored_index \
        first_unconfirmed_index first_unsent_index first_upgraded_number has_forgotten_ids \
        has_linked_earlier_ids has_possible_reuse has_seen_close has_upgraded_session \
        is_cancel_obsolete is_reset_required next_id next_notice_index next_sender_number \
        next_target_number old_end_index old_end_number possible_resend_end_index \
        request_time_millis request_time_millis_at_reset reset_time_millis retired_id_count \
        retired_id_count_at_previous_reset retired_id_count_at_reset""";
    try (var subject = new InProcessFirm(directory, InProcessFirm.INSTRUMENT)) {
      assertThat(names.split(" "))
          .allSatisfy(
              name ->
                  assertThat(subject.store.findValue(Table.COUNTER, name, Long.class))
                      .as(name)
                      .isNotNull());
    }
  }

  private static void assertConstants(Enum<?>[] constants, String expectedNames) {
    assertThat(Arrays.stream(constants).map(Enum::name)).contains(expectedNames.split(" "));
  }
}
