package dev.novara.gateway.session;

import java.text.ParsePosition;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;
import quickfix.DataDictionary;
import quickfix.FieldConvertError;
import quickfix.FieldException;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.FieldType;
import quickfix.Group;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.StringField;
import quickfix.field.ApplVerID;
import quickfix.field.OrigSendingTime;
import quickfix.field.SendingTime;
import quickfix.field.SessionRejectReason;
import quickfix.field.Signature;
import quickfix.field.SignatureLength;
import quickfix.field.converter.UtcTimestampConverter;

/** A firm's message, with the checks that the parser of QuickFIX/J lacks. */
public final class ReceivedMessage extends Message {
  private static final long serialVersionUID = 1;

  /** The parser of QuickFIX/J adjusts February 30 and hour 24 to valid times. */
  private static final DateTimeFormatter STRICT_SECONDS_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss", Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  /** A header tag that the text has with two different values, or 0. */
  private final int conflictingTag;

  /** The parser keeps only the last value of a repeated header tag. */
  private static final class RecordingHeader extends Header {
    private static final long serialVersionUID = 1;

    private int overwrittenTag;

    @Override
    public void setField(StringField field) {
      if (!getOptionalString(field.getTag()).orElse(field.getValue()).equals(field.getValue())) {
        overwrittenTag = field.getTag();
      }
      super.setField(field);
    }

    @Override
    public LocalDateTime getUtcTimeStamp(int tag) throws FieldNotFound {
      LocalDateTime time = UtcTimestamps.parseTime(getString(tag));
      return time == null ? super.getUtcTimeStamp(tag) : time;
    }
  }

  public ReceivedMessage(String text, DataDictionary dictionary) throws InvalidMessage {
    super(text, dictionary, true);
    conflictingTag = ((RecordingHeader) header).overwrittenTag;
    if (header.isSetField(ApplVerID.FIELD)) {
      // QuickFIX/J would load the dictionary of that version before it rejects the tag.
      header.setString(ApplVerID.FIELD, ApplVerID.FIX44);
    }
    normalizeTimestamps(header, dictionary);
    normalizeTimestamps(this, dictionary);
  }

  /** Throws a {@link FieldException}, for a session-level Reject, if the parser dropped a field. */
  public void checkNoFieldIsLost() throws FieldNotFound {
    if (conflictingTag != 0) {
      throw new FieldException(SessionRejectReason.TAG_APPEARS_MORE_THAN_ONCE, conflictingTag);
    }
    checkDataLengths(header);
    checkDataLengths(this);
    checkDataLengths(trailer);
  }

  @Override
  public LocalDateTime getUtcTimeStamp(int tag) throws FieldNotFound {
    LocalDateTime time = UtcTimestamps.parseTime(getString(tag));
    return time == null ? super.getUtcTimeStamp(tag) : time;
  }

  @Override
  protected Header newHeader() {
    return new RecordingHeader();
  }

  private static void normalizeTimestamps(FieldMap fields, DataDictionary dictionary) {
    for (var iterator = fields.iterator(); iterator.hasNext(); ) {
      if (iterator.next() instanceof StringField field
          && dictionary.getFieldType(field.getTag()) == FieldType.UTCTIMESTAMP
          && !field.getValue().isEmpty()
          && UtcTimestamps.parseTime(field.getValue()) == null) {
        normalizeTimestamp(field);
      }
    }
    for (var countTags = fields.groupKeyIterator(); countTags.hasNext(); ) {
      fields.getGroups(countTags.next()).forEach(group -> normalizeTimestamps(group, dictionary));
    }
  }

  /**
   * QuickFIX/J validates only the syntax, so a value out of range becomes a syntax error, which
   * gets a Reject. It disconnects if it cannot parse a sending time, as with a leap second or year
   * 0.
   */
  private static void normalizeTimestamp(StringField field) {
    String value = field.getValue().replace("-23:59:60", "-23:59:59");
    try {
      var unused = STRICT_SECONDS_FORMAT.parse(value, new ParsePosition(0));
      if (field.getTag() == SendingTime.FIELD || field.getTag() == OrigSendingTime.FIELD) {
        UtcTimestampConverter.convertToLocalDateTime(value);
      }
      field.setValue(value);
    } catch (DateTimeParseException | FieldConvertError _) {
      field.setValue("invalid");
    }
  }

  /** The parser extends a data field whose length is too high over the fields that follow it. */
  private static void checkDataLengths(FieldMap fields) throws FieldNotFound {
    for (var iterator = fields.iterator(); iterator.hasNext(); ) {
      if (iterator.next() instanceof StringField field && field.getValue().contains("\u0001")) {
        int lengthTag =
            field.getTag() == Signature.FIELD ? SignatureLength.FIELD : field.getTag() - 1;
        if (fields.getInt(lengthTag) != field.getValue().length()) {
          throw new FieldException(SessionRejectReason.VALUE_IS_INCORRECT, lengthTag);
        }
      }
    }
    for (var countTags = fields.groupKeyIterator(); countTags.hasNext(); ) {
      for (Group group : fields.getGroups(countTags.next())) {
        checkDataLengths(group);
      }
    }
  }
}
