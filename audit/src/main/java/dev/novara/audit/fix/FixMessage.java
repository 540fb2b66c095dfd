package dev.novara.audit.fix;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The fields of a FIX message without repeating groups, other than tags 8, 9 and 10. */
public record FixMessage(Map<Integer, String> fields) {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);
  private static final List<Integer> HEADER_TAGS =
      List.of(
          Tag.MSG_TYPE,
          Tag.SENDER_COMP_ID,
          Tag.TARGET_COMP_ID,
          Tag.MSG_SEQ_NUM,
          Tag.SENDING_TIME,
          Tag.POSS_DUP_FLAG,
          Tag.POSS_RESEND,
          Tag.ORIG_SENDING_TIME);

  /** Parses {@code tag=value} pairs that are separated by SOH or {@code |}. */
  public static FixMessage parse(String text) {
    Map<Integer, String> fields = new LinkedHashMap<>();
    for (String field : text.split("[\u0001|]", 0)) {
      int separatorIndex = field.indexOf('=');
      fields.put(
          Integer.parseInt(field.substring(0, separatorIndex)),
          field.substring(separatorIndex + 1));
    }
    fields.keySet().removeAll(List.of(8, 9, 10));
    return new FixMessage(fields);
  }

  static FixMessage create(String type) {
    return new FixMessage(new LinkedHashMap<>()).set(Tag.MSG_TYPE, type);
  }

  static String formatNow() {
    return formatTime(Instant.now());
  }

  public static String formatTime(Instant time) {
    return TIME_FORMAT.format(time);
  }

  /** Returns an empty string for an absent tag. */
  public String get(int tag) {
    return fields.getOrDefault(tag, "");
  }

  /** Returns 0 for an absent tag. */
  public long getLong(int tag) {
    return Long.parseLong(fields.getOrDefault(tag, "0"));
  }

  public int getInt(int tag) {
    return Math.toIntExact(getLong(tag));
  }

  public String getType() {
    return get(Tag.MSG_TYPE);
  }

  /** Returns the step with which the ExecID starts. */
  public long getStep() {
    return Long.parseLong(get(Tag.EXEC_ID).split("-", 2)[0]);
  }

  boolean isSet(int tag) {
    return get(tag).equals("Y");
  }

  FixMessage set(int tag, Object value) {
    fields.put(tag, value.toString());
    return this;
  }

  FixMessage copy() {
    return new FixMessage(new LinkedHashMap<>(fields));
  }

  public Map<Integer, String> getBody() {
    Map<Integer, String> body = new LinkedHashMap<>(fields);
    body.keySet().removeAll(HEADER_TAGS);
    return body;
  }

  byte[] encode() {
    var body = new StringBuilder();
    HEADER_TAGS.stream()
        .filter(fields::containsKey)
        .forEach(tag -> body.append(tag + "=" + get(tag) + '\u0001'));
    getBody().forEach((tag, value) -> body.append(tag + "=" + value + '\u0001'));
    String text = "8=FIX.4.4\u00019=" + body.length() + '\u0001' + body;
    return "%s10=%03d\u0001"
        .formatted(text, text.chars().sum() % 256)
        .getBytes(StandardCharsets.ISO_8859_1);
  }
}
