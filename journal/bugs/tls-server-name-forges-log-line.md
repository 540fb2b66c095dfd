# A peer without a password could write lines to a gateway's log

- **Found by:** an independent model tester.
- **Symptom:** A TLS server name with line feeds gave a line that claimed a Logon, and its escape sequence hid the following text on a terminal.
- **Cause:** Only the FIX session's log replaced control characters. The JDK's message quotes the name unchanged.
- **Fix:** `LogLineFormatter` formats every message of every process. It escapes control and format characters, and indents each line of a stack trace. The session's own replacement is gone.
- **Cost:** One regular expression for each message.
- **Test:** `LogLineFormatterTest`.
