package dev.novara.cli.members;

import dev.novara.cli.control.ControlOptions;
import dev.novara.cluster.command.EnumNames;
import dev.novara.cluster.config.ClusterFileEditor;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.MemberEditor;
import dev.novara.protocol.net.MemberEntry;
import dev.novara.protocol.net.MemberEntry.Address;
import dev.novara.protocol.net.MemberList;
import dev.novara.protocol.net.MemberVersions;
import dev.novara.protocol.net.Principal;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "member",
    description =
        "Replaces, adds or removes servers and rotates keys, while the cluster serves. Each command can be repeated.")
public final class MemberCommand {
  @Command(
      name = "replace",
      description = {
        "Gives a server a new key and address, and revokes its old key.",
        "The old process stops. Start the new one afterwards; no other process restarts."
      })
  void replaceServer(
      @Mixin ControlOptions control,
      @Parameters(paramLabel = "NAME", description = "The server, such as replica2.") String name,
      @Mixin AddressOptions address,
      @Option(
              names = "--accept-data-loss",
              description =
                  "Replaces a lost replica although it may have the last copy of a final step.")
          boolean acceptsDataLoss) {
    ClusterConfig config = control.readConfig();
    Member member = Members.getMember(config, name);
    if (acceptsDataLoss && member.role() != Role.REPLICA) {
      throw new NovaraException("--accept-data-loss applies only to a replica, not to " + name);
    }
    Principal server = member.toPrincipal();
    var clusterFile = new ClusterFileEditor(control.getConfigFile());
    try (var change = new MemberChange(config, server, control.getTimeout())) {
      MemberEditor editor = change.getEditor();
      var move = new ServerMove(config, member, address, clusterFile);
      change.synchronizeServers();
      List<Address> addresses = move.listAddresses(editor.getList().getEntry(server));
      if (!editor.hasPendingKey(server) || !addresses.isEmpty()) {
        move.checkOtherSequencersAreStopped(change::readReports);
        if (!acceptsDataLoss) {
          change.prepareAbsence();
        }
        editor.changeKey(server, true, addresses);
      }
      change.publishChange();
      move.findFormerAddress().ifPresent(change::notifyFormerServer);
      clusterFile.writeChanges();
      editor.releaseKey(server);
      System.out.printf(
          "The old key of %s is revoked. Copy %s, and %s.key, members and public.keys of %s, to %s. Then start %s there%s.%n",
          name,
          control.getConfigFile(),
          name,
          config.keyDirectory(),
          move.getNewHost(),
          name,
          describeStartCondition(member));
    }
  }

  @Command(
      name = "rotate-key",
      description = {
        "Gives a server or the operator a new key, and revokes the old one.",
        "A running server loads the new key file by itself, and keeps its data."
      })
  void rotateKey(
      @Mixin ControlOptions control,
      @Parameters(paramLabel = "NAME", description = "A server, such as replica2, or operator.")
          String name) {
    ClusterConfig config = control.readConfig();
    Principal holder =
        name.equals(Principal.OPERATOR.getName())
            ? Principal.OPERATOR
            : Members.getMember(config, name).toPrincipal();
    try (var change = new MemberChange(config, holder, control.getTimeout())) {
      change.synchronizeServers();
      if (change.getEditor().getList().getEntry(holder).isRemoved()) {
        throw new NovaraException(
            "%s is removed, and its key is already revoked; 'novara member replace' brings it back"
                .formatted(name));
      }
      if (holder.equals(Principal.OPERATOR) && change.getEditor().hasUnpublishedOperatorKey()) {
        // The key of the interrupted command may have been stolen since, so another one follows it.
        change.getEditor().changeKey(holder, false, List.of());
        change.publishChange();
        change.synchronizeServers();
      }
      if (change.getEditor().hasPendingKey(holder)) {
        throw new NovaraException(
            "the replacement of %s is incomplete; repeat that command first".formatted(name));
      }
      change.prepareAbsence();
      change.getEditor().changeKey(holder, false, List.of());
      change.publishChange();
    }
    System.out.printf(
        "The old key of %s is revoked. Copy %s, and members of that directory, to each other host that uses the key.%n",
        name, KeyDirectory.open(config.keyDirectory()).getKeyPath(holder));
  }

  @Command(
      name = "add",
      description = {
        "Adds a sequencer, with lanes and guards of its own, or a gateway.",
        "Start it afterwards; no other process restarts."
      })
  void addServer(
      @Mixin ControlOptions control,
      @Parameters(paramLabel = "ROLE", description = "sequencer or gateway.") String roleName,
      @Mixin AddressOptions address) {
    Role role =
        switch (roleName) {
          case "sequencer" -> Role.SEQUENCER;
          case "gateway" -> Role.GATEWAY;
          default ->
              throw new NovaraException(
                  "ROLE must be sequencer or gateway, but is "
                      + roleName
                      + "; a cluster always has five replicas");
        };
    ClusterConfig config = control.readConfig();
    var member = new Member(role, Members.listByRole(config, role).size());
    Principal server = member.toPrincipal();
    try (var change = new MemberChange(config, server, control.getTimeout())) {
      MemberEditor editor = change.getEditor();
      var last = new Member(role, Math.max(0, member.index() - 1));
      if (member.index() > 0 && editor.hasPendingFirstKey(last.toPrincipal())) {
        // An interrupted command has written the cluster file.
        editor.releaseKey(last.toPrincipal());
        printStartInstructions(control, last);
        return;
      }
      var clusterFile = new ClusterFileEditor(control.getConfigFile());
      ClusterConfig newConfig = NewServer.appendTables(config, member, address, clusterFile);
      ServerMove.checkOthersKeepTheirAddresses(config, newConfig, member);
      change.synchronizeServers();
      if (editor.getList().getEntry(server).version() != 0 && !editor.hasPendingKey(server)) {
        throw new NovaraException(
            "%s exists, so this host's cluster file is outdated; copy the current one"
                .formatted(member.getName()));
      }
      editor.changeKey(server, true, List.of(ServerMove.getAddress(newConfig, member)));
      change.publishChange();
      clusterFile.writeChanges();
      editor.releaseKey(server);
    }
    printStartInstructions(control, member);
  }

  @Command(
      name = "remove",
      description = "Revokes the key of a sequencer or a gateway, whose process then stops.")
  void removeServer(
      @Mixin ControlOptions control,
      @Parameters(paramLabel = "NAME", description = "The server, such as sequencer2.")
          String name) {
    ClusterConfig config = control.readConfig();
    Member member = Members.getMember(config, name);
    Principal server = member.toPrincipal();
    if (member.role() == Role.REPLICA) {
      throw new NovaraException("a cluster always has five replicas; use 'novara member replace'");
    }
    try (var change = new MemberChange(config, server, control.getTimeout())) {
      change.synchronizeServers();
      if (!change.getEditor().getList().getEntry(server).isRemoved()) {
        if (Members.listCurrent(config).stream()
            .noneMatch(other -> other.role() == member.role() && !other.equals(member))) {
          throw new NovaraException(
              "nothing has changed, because the venue cannot trade without its last "
                  + EnumNames.toLowerCase(member.role()));
        }
        change.prepareAbsence();
        change.getEditor().removeMember(server);
        change.publishChange();
      }
    }
    System.out.printf(
        "%s is removed. Keep its table in the cluster file, because the later ones are numbered by position.%n",
        name);
  }

  private static void printStartInstructions(ControlOptions control, Member member) {
    ClusterConfig config = control.readConfig();
    List<Member> processes =
        member.role() == Role.SEQUENCER
            ? Members.listLaneResponders(config, member)
            : List.of(member);
    System.out.printf(
        "%s is added. Copy %s to every host, and %s.key, members and public.keys of %s to %s. Then start %s there%s.%n",
        member.getName(),
        control.getConfigFile(),
        member.getName(),
        config.keyDirectory(),
        Members.getHost(config, member),
        String.join(" and ", processes.stream().map(Member::getName).toList()),
        describeStartCondition(member));
  }

  private static String describeStartCondition(Member member) {
    return switch (member.role()) {
      case REPLICA -> ", on an empty directory";
      case GATEWAY -> ", with the firms' passwords and a certificate that names that host";
      default -> "";
    };
  }

  @Command(name = "list", description = "Prints the changes that this host's members file records.")
  void printList(@Mixin ControlOptions control) {
    MemberList list = KeyDirectory.open(control.readConfig().keyDirectory()).readMembers();
    if (list.getEntries().isEmpty()) {
      System.out.println("No member has changed since the cluster was formatted.");
    }
    for (MemberEntry entry : list.getEntries()) {
      String action =
          entry.isRemoved() ? "removed" : entry.isLastChangeOfServer() ? "new server" : "new key";
      String location =
          entry.addresses().isEmpty()
              ? ""
              : ", at %s %s"
                  .formatted(
                      entry.addresses().getLast().host(), entry.addresses().getLast().ports());
      System.out.printf(
          "%s: %s since %s%s%n",
          entry.principal().getName(),
          action,
          MemberVersions.getSigningTime(entry.version()),
          location);
    }
  }
}
