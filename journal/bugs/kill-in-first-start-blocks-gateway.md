# A kill in the first start left a key without a certificate

- **Found by:** an independent model tester of the open leads.
- **Symptom:** Every later start failed.
- **Cause:** The two files were written in turn, and created only if both were absent.
- **Fix:** The certificate is written first, as `tls.crt.new`, and renamed last. While that file exists, a start creates the pair again. An operator's
  key without a certificate is still an error.
- **Test:** `TlsFilesTest.completesAnInterruptedFirstStart`. It fails with the fix taken out.
- **Reproduction:** It passes.
