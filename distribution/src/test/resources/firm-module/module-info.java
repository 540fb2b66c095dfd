module firm {
  requires dev.novara.client;
}
