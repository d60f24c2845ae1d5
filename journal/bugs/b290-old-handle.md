# B290: an old handle read a part of a new dataset

**How it showed.** After a drop and a new ingest, it counted 468 of 702 values.

**Found by** an independent check.

**Cause.** The handle kept the first dataset's box and levels, but its job named the dataset only by name.

**Fix.** A submission carries the generation of each dataset, and the node refuses another as it binds the job. The client checks each description likewise. A node of an earlier release makes no such check.

**Test.** `test_a_handle_does_not_pass_to_a_new_dataset_of_its_name`, in `python/test_labels.py`.
