<?xml version="1.0" encoding="UTF-8"?>
<!-- The messages on a replica's replication port. docs/protocol/replication.md describes them. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.novara.consensus.codec"
                   id="1" version="10" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="varBytes">
      <type name="length" primitiveType="uint32" maxValue="1048576"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <!-- Bit (firm mod 64) of word (firm / 64) -->
    <type name="firmMask" primitiveType="int64" length="64"/>
    <type name="laneIntervals" primitiveType="uint16" length="64"/>
    <type name="laneSteps" primitiveType="int64" length="64"/>
    <type name="gatewayMasks" primitiveType="int64" length="5" presence="optional" nullValue="0"/>
    <type name="optionalLaneMask" primitiveType="int64" presence="optional" nullValue="0"/>
    <type name="replicaIds" primitiveType="int64" length="5"/>
    <enum name="Flag" encodingType="uint8">
      <validValue name="FALSE">0</validValue>
      <validValue name="TRUE">1</validValue>
    </enum>
    <enum name="ReplicaState" encodingType="uint8">
      <validValue name="EMPTY">0</validValue>
      <validValue name="RESTARTED">1</validValue>
      <validValue name="SYNCED">2</validValue>
    </enum>
    <enum name="FetchMode" encodingType="uint8">
      <validValue name="STORED">0</validValue>
      <validValue name="FINAL">1</validValue>
    </enum>
    <enum name="SequencerState" encodingType="uint8">
      <validValue name="STARTING">0</validValue>
      <validValue name="LAGGING">1</validValue>
      <validValue name="WAITING">2</validValue>
      <validValue name="READY">3</validValue>
      <validValue name="ELECTING">4</validValue>
      <validValue name="ACTIVE">5</validValue>
      <validValue name="WARMING_UP">6</validValue>
    </enum>
    <enum name="Stall" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="FINALITY">1</validValue>
      <validValue name="CUTOFF">2</validValue>
      <validValue name="REQUESTS">3</validValue>
    </enum>
    <type name="restoreId" primitiveType="int64" presence="optional" nullValue="0"/>
    <type name="formerEpoch" primitiveType="int32" presence="optional" nullValue="2147483647"/>
    <type name="formerBlockIndex" primitiveType="int64" presence="optional" nullValue="9223372036854775807"/>
  </types>

  <!-- In both directions -->
  <sbe:message name="HistoryUpdate" id="1">
    <field name="keptCount" id="1" type="int32"/>
    <field name="last" id="2" type="Flag"/>
    <data name="entries" id="3" type="varBytes"/>
  </sbe:message>

  <!-- Replica to sequencer -->
  <sbe:message name="ReplicaStatus" id="2">
    <field name="bootId" id="1" type="int64"/>
    <field name="lastBlockIndex" id="2" type="int64"/>
    <field name="finalBlockIndex" id="3" type="int64"/>
    <field name="finalStep" id="4" type="int64"/>
    <field name="promisedEpoch" id="5" type="int32"/>
    <field name="laneCount" id="6" type="int32"/>
    <field name="firmCount" id="7" type="int32"/>
    <field name="bookCapacity" id="8" type="int32"/>
    <field name="state" id="9" type="ReplicaState"/>
    <field name="preVote" id="10" type="Flag"/>
    <field name="diskFull" id="11" type="Flag"/>
    <field name="bound" id="12" type="Flag"/>
    <field name="conflicting" id="13" type="Flag"/>
    <field name="lastStep" id="14" type="int64"/>
    <field name="utcMicros" id="15" type="int64"/>
    <field name="storedFinalBlockIndex" id="16" type="int64"/>
    <field name="verified" id="17" type="Flag"/>
    <field name="electionTimeoutNanos" id="18" type="int64"/>
    <field name="damagedBlockIndex" id="19" type="int64"/>
    <field name="fencingToken" id="20" type="int64"/>
    <field name="syncedFencingToken" id="21" type="int64"/>
    <field name="clockNanos" id="22" type="int64"/>
    <field name="snapshotStep" id="23" type="int64"/>
    <field name="restoreId" id="24" type="restoreId" sinceVersion="9"/>
    <field name="formerEpoch" id="25" type="formerEpoch" sinceVersion="10"/>
    <field name="formerBlockIndex" id="26" type="formerBlockIndex" sinceVersion="10"/>
  </sbe:message>
  <sbe:message name="ReplicaIds" id="40">
    <field name="ids" id="1" type="replicaIds"/>
  </sbe:message>
  <sbe:message name="ElectionResponse" id="3">
    <field name="bootId" id="1" type="int64"/>
    <field name="lastBlockIndex" id="2" type="int64"/>
    <field name="lastStep" id="3" type="int64"/>
    <field name="epoch" id="4" type="int32"/>
    <field name="state" id="5" type="ReplicaState"/>
    <field name="granted" id="6" type="Flag"/>
    <field name="verified" id="7" type="Flag"/>
  </sbe:message>
  <sbe:message name="ConfirmResponse" id="4">
    <field name="bootId" id="1" type="int64"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="promisedEpoch" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="Vote" id="5">
    <field name="flushedBlockIndex" id="1" type="int64"/>
    <field name="flushedStep" id="2" type="int64"/>
    <field name="hashPrefix" id="3" type="int64"/>
    <field name="lastBlockIndex" id="4" type="int64"/>
    <field name="epoch" id="5" type="int32"/>
    <field name="state" id="6" type="ReplicaState"/>
    <field name="appliedStep" id="7" type="int64" sinceVersion="9"/>
    <field name="appliedStepsPerSecond" id="8" type="int64" sinceVersion="9"/>
    <field name="gatewaySubscribed" id="9" type="Flag" sinceVersion="9"/>
  </sbe:message>

  <!-- Sequencer to replica -->
  <sbe:message name="ElectionRequest" id="10">
    <field name="epoch" id="1" type="int32"/>
    <field name="replacedEpoch" id="2" type="int32"/>
    <field name="firstElection" id="3" type="Flag"/>
    <field name="electionTimeoutNanos" id="4" type="int64"/>
    <field name="restoreId" id="5" type="restoreId" sinceVersion="9"/>
  </sbe:message>
  <sbe:message name="ConfirmRequest" id="11">
    <field name="epoch" id="1" type="int32"/>
    <field name="fencingToken" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="Join" id="12">
    <field name="epoch" id="1" type="int32"/>
    <field name="electionTimeoutNanos" id="2" type="int64"/>
    <field name="restoreId" id="3" type="restoreId" sinceVersion="9"/>
  </sbe:message>
  <sbe:message name="Append" id="13">
    <field name="finalBlockIndex" id="1" type="int64"/>
    <field name="finalStep" id="2" type="int64"/>
    <field name="syncBlockIndex" id="3" type="int64"/>
    <field name="epoch" id="4" type="int32"/>
    <field name="catchUpBytesPerSecond" id="5" type="int32"/>
    <data name="blocks" id="6" type="varBytes"/>
  </sbe:message>
  <sbe:message name="Heartbeat" id="14">
    <field name="epoch" id="1" type="int32"/>
    <field name="fencingToken" id="2" type="int64"/>
    <field name="replicaClockNanos" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="RepairRequest" id="19">
    <field name="lostBlockIndex" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Resign" id="15">
    <field name="epoch" id="1" type="int32"/>
  </sbe:message>

  <!-- Sequencer to replica, and from there to the other sequencers and on request to an operator -->
  <sbe:message name="Report" id="6">
    <field name="reportNanos" id="1" type="int64"/>
    <field name="appliedStep" id="2" type="int64"/>
    <field name="lastStep" id="3" type="int64"/>
    <field name="finalStep" id="4" type="int64"/>
    <field name="laneDirectoryId" id="5" type="int64"/>
    <field name="clientLaneMask" id="6" type="int64"/>
    <field name="senderLaneMask" id="7" type="int64"/>
    <field name="epoch" id="8" type="int32"/>
    <field name="sequencerIndex" id="9" type="int32"/>
    <field name="priority" id="10" type="uint8"/>
    <field name="syncedCount" id="11" type="uint8"/>
    <field name="state" id="12" type="SequencerState"/>
    <field name="stall" id="13" type="Stall"/>
    <field name="pin" id="14" type="int64"/>
    <field name="maxProtocolVersion" id="15" type="uint16"/>
    <field name="membersVersion" id="16" type="int64"/>
    <field name="gatewayMasks" id="17" type="gatewayMasks" sinceVersion="9"/>
    <field name="detachedLaneMask" id="18" type="optionalLaneMask" sinceVersion="10"/>
    <field name="networkSender" id="19" type="Flag" sinceVersion="10"/>
  </sbe:message>
  <sbe:message name="ReportsEnd" id="7"/>
  <sbe:message name="ReportsRequest" id="16"/>

  <!-- Monitor to replica -->
  <sbe:message name="ExitReport" id="17">
    <field name="epoch" id="1" type="int32"/>
  </sbe:message>

  <!-- Sequencer or monitor to replica, which relays it to the other sequencers -->
  <sbe:message name="PollReport" id="18">
    <field name="laneDirectoryId" id="1" type="int64"/>
    <field name="firms" id="2" type="firmMask"/>
    <field name="intervalNanos" id="3" type="int32"/>
    <field name="silentIntervals" id="4" type="laneIntervals"/>
    <field name="reporterId" id="5" type="int64"/>
    <field name="sequence" id="6" type="int64"/>
    <field name="dueFirms" id="7" type="firmMask" sinceVersion="9"/>
    <field name="decisionSteps" id="8" type="laneSteps" sinceVersion="9"/>
  </sbe:message>

  <!-- Log transfer from a replica to a sequencer or a peer -->
  <sbe:message name="FetchRequest" id="20">
    <field name="requestId" id="1" type="int64"/>
    <field name="firstBlockIndex" id="2" type="int64"/>
    <field name="mode" id="3" type="FetchMode"/>
    <field name="snapshotPreferred" id="4" type="Flag"/>
  </sbe:message>
  <sbe:message name="FetchResponse" id="21">
    <field name="requestId" id="1" type="int64"/>
    <data name="blocks" id="2" type="varBytes"/>
  </sbe:message>
  <sbe:message name="SnapshotRequest" id="22">
    <field name="requestId" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="SnapshotChunk" id="23">
    <field name="requestId" id="1" type="int64"/>
    <field name="last" id="2" type="Flag"/>
    <field name="logComplete" id="4" type="Flag"/>
    <field name="finalBlockIndex" id="5" type="int64" sinceVersion="9"/>
    <data name="bytes" id="3" type="varBytes"/>
  </sbe:message>
  <sbe:message name="ArchiveRequest" id="24" sinceVersion="9">
    <field name="firstBlockIndex" id="1" type="int64"/>
    <field name="lastBlockIndex" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="ArchiveOffer" id="25" sinceVersion="9">
    <field name="firstBlockIndex" id="1" type="int64"/>
    <field name="intact" id="2" type="Flag"/>
    <data name="fileNumbers" id="3" type="varBytes"/>
  </sbe:message>
  <sbe:message name="FileRequest" id="26" sinceVersion="9">
    <field name="fileIndex" id="1" type="int32"/>
    <field name="position" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="FileChunk" id="27" sinceVersion="9">
    <data name="bytes" id="1" type="varBytes"/>
  </sbe:message>

  <!-- Operator to replica, and from there to the active sequencer -->
  <sbe:message name="HandoverRequest" id="30">
    <field name="epoch" id="1" type="int32"/>
    <field name="targetIndex" id="2" type="int32"/>
  </sbe:message>
  <sbe:message name="ControlRequest" id="31">
    <field name="requestId" id="1" type="int64"/>
    <field name="header" id="2" type="int64"/>
    <field name="targetId" id="3" type="int64"/>
    <field name="priceQuantity" id="4" type="int64"/>
    <field name="epoch" id="5" type="int32"/>
  </sbe:message>

  <!-- Active sequencer to replica, and from there to the operators -->
  <sbe:message name="ControlResponse" id="32">
    <field name="requestId" id="1" type="int64"/>
    <field name="step" id="2" type="int64"/>
    <field name="epoch" id="3" type="int32"/>
    <field name="resultCode" id="4" type="int32"/>
  </sbe:message>
</sbe:messageSchema>
