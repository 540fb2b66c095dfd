# Nothing reports an expired gateway certificate (open)

- **Found by:** an independent model tester.
- **Symptom:** No firm can connect, and the log, `status` and the alerts are silent.
- **Cause, from reading:** The gateway never reads the certificate's validity period.
- **Option, not yet tried:** Export the end of that period, and judge it in `status` and an alert.
- **Test:** `ExpiredCertificateTest.expiredCertificateIsReported` is expected to fail.
