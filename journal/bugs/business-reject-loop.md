# A BusinessMessageReject of a firm was answered with another

- **Found by:** a model, by reading.
- **Symptom:** An engine that rejects unknown application messages would exchange them with the gateway for ever.
- **Cause:** The gateway treated it as an unsupported request.
- **Fix:** It is logged, and gets no answer.
- **Test:** `FirmTest.aBusinessMessageRejectOfTheFirmGetsNoAnswer`, which failed before the fix.
- **Reproduction:** There is none.
