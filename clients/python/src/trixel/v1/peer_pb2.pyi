from trixel.v1 import compaction_pb2 as _compaction_pb2
from trixel.v1 import crash_pb2 as _crash_pb2
from trixel.v1 import map_pb2 as _map_pb2
from trixel.v1 import merge_pb2 as _merge_pb2
from trixel.v1 import model_pb2 as _model_pb2
from trixel.v1 import parcel_pb2 as _parcel_pb2
from trixel.v1 import repair_pb2 as _repair_pb2
from trixel.v1 import scan_pb2 as _scan_pb2
from trixel.v1 import status_pb2 as _status_pb2
from google.protobuf import descriptor as _descriptor
from typing import ClassVar as _ClassVar
from trixel.v1.compaction_pb2 import CompactionSettings as CompactionSettings
from trixel.v1.compaction_pb2 import CompactionRequest as CompactionRequest
from trixel.v1.compaction_pb2 import CompactionState as CompactionState
from trixel.v1.compaction_pb2 import CompactionSource as CompactionSource
from trixel.v1.compaction_pb2 import BuildCompactedRequest as BuildCompactedRequest
from trixel.v1.crash_pb2 import Crash as Crash
from trixel.v1.crash_pb2 import Crashes as Crashes
from trixel.v1.map_pb2 import TileSelectionProto as TileSelectionProto
from trixel.v1.map_pb2 import SplitSettingsProto as SplitSettingsProto
from trixel.v1.map_pb2 import SplittingRequest as SplittingRequest
from trixel.v1.map_pb2 import SplitShapeProto as SplitShapeProto
from trixel.v1.map_pb2 import TileLoadReport as TileLoadReport
from trixel.v1.map_pb2 import LoadRequest as LoadRequest
from trixel.v1.map_pb2 import NodeLoadReport as NodeLoadReport
from trixel.v1.map_pb2 import SplitEstimateRequest as SplitEstimateRequest
from trixel.v1.map_pb2 import SplitEstimateReply as SplitEstimateReply
from trixel.v1.map_pb2 import MapRequest as MapRequest
from trixel.v1.map_pb2 import MapReply as MapReply
from trixel.v1.map_pb2 import SplitRequest as SplitRequest
from trixel.v1.merge_pb2 import MergeRequest as MergeRequest
from trixel.v1.merge_pb2 import JobFrame as JobFrame
from trixel.v1.merge_pb2 import TrafficRequest as TrafficRequest
from trixel.v1.merge_pb2 import TrafficReport as TrafficReport
from trixel.v1.model_pb2 import TimeRangeProto as TimeRangeProto
from trixel.v1.model_pb2 import EdgesProto as EdgesProto
from trixel.v1.model_pb2 import HaloProto as HaloProto
from trixel.v1.model_pb2 import DatasetProto as DatasetProto
from trixel.v1.model_pb2 import DatasetMetadataProto as DatasetMetadataProto
from trixel.v1.model_pb2 import TileProto as TileProto
from trixel.v1.model_pb2 import TileSetProto as TileSetProto
from trixel.v1.model_pb2 import BatchIdProto as BatchIdProto
from trixel.v1.model_pb2 import CutProto as CutProto
from trixel.v1.model_pb2 import PieceKeyProto as PieceKeyProto
from trixel.v1.model_pb2 import Receipt as Receipt
from trixel.v1.model_pb2 import CompletenessProof as CompletenessProof
from trixel.v1.model_pb2 import OwnedTimesProto as OwnedTimesProto
from trixel.v1.model_pb2 import UnitExtentProto as UnitExtentProto
from trixel.v1.model_pb2 import BatchManifest as BatchManifest
from trixel.v1.model_pb2 import IngestManifest as IngestManifest
from trixel.v1.model_pb2 import DeleteRequest as DeleteRequest
from trixel.v1.model_pb2 import JobRecord as JobRecord
from trixel.v1.parcel_pb2 import TilePiece as TilePiece
from trixel.v1.parcel_pb2 import Parcel as Parcel
from trixel.v1.parcel_pb2 import ReplicateRequest as ReplicateRequest
from trixel.v1.parcel_pb2 import RelayRequest as RelayRequest
from trixel.v1.parcel_pb2 import Receipts as Receipts
from trixel.v1.repair_pb2 import CopyRequest as CopyRequest
from trixel.v1.repair_pb2 import CopiedPiece as CopiedPiece
from trixel.v1.repair_pb2 import CopiedPieces as CopiedPieces
from trixel.v1.repair_pb2 import GiveReceiptsRequest as GiveReceiptsRequest
from trixel.v1.repair_pb2 import GiveReceiptsReply as GiveReceiptsReply
from trixel.v1.repair_pb2 import CompletenessRequest as CompletenessRequest
from trixel.v1.repair_pb2 import CompletenessReply as CompletenessReply
from trixel.v1.repair_pb2 import BackfillRequest as BackfillRequest
from trixel.v1.repair_pb2 import BackfillReply as BackfillReply
from trixel.v1.scan_pb2 import ScanRequest as ScanRequest
from trixel.v1.scan_pb2 import ExtractRequest as ExtractRequest
from trixel.v1.scan_pb2 import SummariseRequest as SummariseRequest
from trixel.v1.scan_pb2 import Answer as Answer
from trixel.v1.scan_pb2 import Answers as Answers
from trixel.v1.status_pb2 import Pong as Pong
from trixel.v1.status_pb2 import HealthRequest as HealthRequest
from trixel.v1.status_pb2 import NodeStatus as NodeStatus
from trixel.v1.status_pb2 import Risk as Risk
from trixel.v1.status_pb2 import FederationStatus as FederationStatus
from trixel.v1.status_pb2 import VectorLoopUse as VectorLoopUse

DESCRIPTOR: _descriptor.FileDescriptor
VECTOR_LOOP_USE_UNKNOWN: _status_pb2.VectorLoopUse
VECTOR_LOOP_USE_NOT_NEEDED_YET: _status_pb2.VectorLoopUse
VECTOR_LOOP_USE_WARMING_UP: _status_pb2.VectorLoopUse
VECTOR_LOOP_USE_IN_USE: _status_pb2.VectorLoopUse
VECTOR_LOOP_USE_PARTLY_IN_USE: _status_pb2.VectorLoopUse
VECTOR_LOOP_USE_UNAVAILABLE: _status_pb2.VectorLoopUse
VECTOR_LOOP_USE_OFF: _status_pb2.VectorLoopUse
